//! Chooses where nodes listen, and remembers it beside their data.
//!
//! A port that the kernel offers on 127.0.0.1 can be taken by any outgoing connection before the
//! node binds it, or while the node is down. Outgoing connections never use the rest of
//! 127.0.0.0/8, so each node gets a random address there.

use std::fs;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::Path;

use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};

use crate::{Error, Spec, cannot};

const FILE_NAME: &str = "addresses.json";
/// Below those that the kernel offers, which a listener on every address could take meanwhile.
const PRIVATE_PORTS: Range<u16> = 22_379..22_479;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct NodeAddresses {
    pub client: SocketAddr,
    pub peer: SocketAddr,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    voters: usize,
    nodes: Vec<NodeAddresses>,
}

/// Peer addresses are part of a cluster's membership, so a folder that was used before keeps them.
pub(crate) fn load_or_choose(dir: &Path, spec: &Spec) -> Result<Vec<NodeAddresses>, Error> {
    let path = dir.join(FILE_NAME);
    let mut saved = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Saved {
            voters: spec.voters,
            nodes: Vec::new(),
        },
        read => read
            .and_then(|text| Ok(serde_json::from_slice(&text)?))
            .map_err(cannot(format!("read {}", path.display())))?,
    };
    if saved.voters != spec.voters {
        let (dir, held, asked) = (dir.display(), saved.voters, spec.voters);
        return Err(Error::BadSpec(format!(
            "{dir} holds a cluster of {held} voters, not {asked}"
        )));
    }
    let wanted = spec.voters + spec.replicas + spec.edges;
    for node in saved.nodes.len()..wanted {
        saved.nodes.push(match spec.first_port {
            Some(first_port) => numbered(first_port, node)?,
            None => private().map_err(cannot("find a free loopback port"))?,
        });
    }
    let text = serde_json::to_vec_pretty(&saved).expect("addresses are plain data");
    fs::write(&path, text).map_err(cannot(format!("write {}", path.display())))?;
    saved.nodes.truncate(wanted);
    // Otherwise whatever already listens there would be taken for our node.
    for address in saved.nodes.iter().flat_map(|node| [node.client, node.peer]) {
        ensure_unused(address)?;
    }
    Ok(saved.nodes)
}

fn ensure_unused(address: SocketAddr) -> Result<(), Error> {
    reserve(address)
        .map(drop)
        .map_err(cannot(format!("listen on {address}")))
}

/// Binds without listening. A child forked by another thread holds copies of our descriptors until
/// it executes, and a copy of a listening socket would keep the node from binding.
fn reserve(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

fn numbered(first_port: u16, node: usize) -> Result<NodeAddresses, Error> {
    let peer_port = u16::try_from(usize::from(first_port) + 2 * node + 1).map_err(|_| {
        Error::BadSpec(format!(
            "too few ports above {first_port} for this many nodes"
        ))
    })?;
    let at = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    Ok(NodeAddresses {
        client: at(peer_port - 1),
        peer: at(peer_port),
    })
}

pub(crate) fn private() -> io::Result<NodeAddresses> {
    let octet = || rand::random_range(1..255);
    let host = Ipv4Addr::new(127, octet(), octet(), octet());
    let mut free = PRIVATE_PORTS
        .map(|port| SocketAddr::from((host, port)))
        .filter(|address| reserve(*address).is_ok());
    let mut next = || free.next().ok_or(io::ErrorKind::AddrInUse);
    Ok(NodeAddresses {
        client: next()?,
        peer: next()?,
    })
}
