//! Text from clients and operators.

use std::{path::Path, time::Duration};

use tidewater_client::discovery::Record;
use tidewater_server::{
    config::Url,
    decoders::{
        Claims, ClusterTime, Expiry, Objects, method_at, parse_config_file, request_from_json,
    },
};
use tidewater_wire::Generation;

use crate::Target;

/// A path, a space, and a stream of JSON objects.
pub const GATEWAY_JSON: Target = Target {
    name: "gateway_json",
    samples: || {
        [
            r#"/v3/kv/put {"key": "YQ==", "value": "Yg==", "lease": "7", "unknown": [1, {"a": "}\""}]}"#,
            r#"/v3beta/kv/txn {"compare": [{"target": "MOD", "result": 1, "mod_revision": 3}],
                "success": [{"request_txn": {"failure": [{"requestRange": {"key": "YQ=="}}]}}]}"#,
            r#"/v3/watch {"create_request": {"key": "YQ==", "filters": ["NOPUT"]}} {"progress_request": {}}"#,
        ]
        .map(Vec::from)
        .into()
    },
    run: |input| {
        let mut parts = input.splitn(2, |byte| *byte == b' ');
        let path = String::from_utf8_lossy(parts.next().unwrap_or_default());
        let (Some(method), Some(body)) = (method_at(&path), parts.next()) else {
            return false;
        };
        let split = |chunk_len| {
            let (mut objects, mut requests) = (Objects::new(usize::MAX), Vec::new());
            for chunk in body.chunks(chunk_len) {
                objects.push(chunk);
                while let Some(object) = objects.next_object().ok()? {
                    requests.push(request_from_json(method, &object).ok()?);
                }
            }
            objects.is_empty().then_some(requests)
        };
        let whole = split(usize::MAX);
        assert_eq!(whole, split(3), "it matters where the stream was cut");
        whole.is_some()
    },
};

const SECRET: &[u8] = b"secret";

fn claims() -> Claims {
    Claims {
        user: "ann".into(),
        auth_revision: 3,
        expires: Expiry::after(Duration::ZERO, ClusterTime::default()),
    }
}

pub const TOKEN: Target = Target {
    name: "token",
    samples: || vec![claims().sign(SECRET).into()],
    run: |input| {
        Claims::verify(input, SECRET)
            .inspect(|read| assert_eq!(*read, claims()))
            .is_some()
    },
};

pub const CONFIG_FILE: Target = Target {
    name: "config_file",
    samples: || {
        let file = "\u{feff}name: &name one\r\ndata-dir: *name\nquota-backend-bytes: 0x10\n\
                    cipher-suites: [a, b]\nclient-transport-security:\n  client-cert-auth: true\n";
        vec![file.into()]
    },
    run: |input| parse_config_file(&String::from_utf8_lossy(input), Path::new("etcd.yml")).is_ok(),
};

pub const URL: Target = Target {
    name: "url",
    samples: || {
        [
            "http://127.0.0.1:2379",
            "https://[::1]:2380",
            "http://localhost:1/",
        ]
        .map(Vec::from)
        .into()
    },
    run: |input| {
        let text = String::from_utf8_lossy(input);
        text.parse::<Url>().is_ok()
    },
};

pub const GENERATION: Target = Target {
    name: "generation",
    samples: || vec![b"000664a1b2c3d4e5-8e9e05c52164694d".into()],
    run: |input| {
        let parsed = Generation::parse(input);
        assert!(parsed.is_none_or(|generation| generation.to_string().as_bytes() == input));
        parsed.is_some()
    },
};

pub const INSTANCE_RECORD: Target = Target {
    name: "instance_record",
    samples: || {
        [
            r#"{"address": "10.0.0.7", "port": 80, "site": "east", "weight": 3, "tags": ["v2"],
                "state": "failing", "reason": "\u00e9\n", "later": [{}]}"#,
            r#"{"Addr": "db-1.example:5432"}"#,
            "[::1]:8080",
        ]
        .map(Vec::from)
        .into()
    },
    run: |input| {
        let Ok(record) = Record::parse(input) else {
            return false;
        };
        let bare = Record::at(&record.endpoint()).expect("an endpoint is a bare address");
        assert_eq!((&bare.address, bare.port), (&record.address, record.port));
        assert_eq!(Record::parse(record.to_json().as_bytes()), Ok(record));
        true
    },
};
