//! Encryption with age's X25519 or post-quantum keys.

use std::{
    collections::BTreeMap,
    io::{self, BufReader, Cursor, Read, Write},
    sync::{Arc, mpsc},
};

use age::{Decryptor, Identity, Recipient, pq, stream::StreamWriter, x25519};
use anyhow::{Context, Result, bail, ensure};

pub(crate) const AGE_MAGIC: &[u8] = b"age-encryption.org/";

/// The public keys to encrypt to, by their text. With none, objects are stored in the clear.
#[derive(Default)]
pub struct Recipients(BTreeMap<String, Box<dyn Recipient>>);

/// The private keys to decrypt with.
#[derive(Clone, Default)]
pub struct Identities(Vec<Arc<dyn Identity + Send + Sync>>);

/// Turns pieces of an object into the bytes to store.
pub(crate) struct Encryptor(Option<(StreamWriter<Output>, mpsc::Receiver<Vec<u8>>)>);

struct Output(mpsc::Sender<Vec<u8>>);

impl Recipients {
    pub fn parse(keys: &[String]) -> Result<Self> {
        let mut recipients = Self::default();
        for text in keys.iter().map(|text| text.trim()) {
            #[expect(deprecated, reason = "age-keygen makes X25519 keys")]
            let classic = text.parse::<x25519::Recipient>();
            let key: Box<dyn Recipient> = match (classic, text.parse::<pq::Recipient>()) {
                (Ok(key), _) => Box::new(key),
                (_, Ok(key)) => Box::new(key),
                // The message leaves the text out, since it may be a private key.
                _ => bail!("--encrypt-to takes a public key from age-keygen, such as age1…"),
            };
            recipients.0.insert(text.into(), key);
        }
        recipients
            .encryptor()
            .context("these keys cannot be used together")?;
        Ok(recipients)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Tells sets of keys apart, so that no chain mixes two.
    pub(crate) fn fingerprint(&self) -> u32 {
        crc32fast::hash(String::from_iter(self.0.keys().cloned()).as_bytes())
    }

    pub(crate) fn encryptor(&self) -> Result<Encryptor> {
        if self.0.is_empty() {
            return Ok(Encryptor(None));
        }
        let (sender, receiver) = mpsc::channel();
        let encryptor = age::Encryptor::with_recipients(self.0.values().map(|key| &**key))?;
        Ok(Encryptor(Some((
            encryptor.wrap_output(Output(sender))?,
            receiver,
        ))))
    }
}

impl Identities {
    /// Parses a file as `age-keygen` writes it.
    pub fn parse(text: &str) -> Result<Self> {
        let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
        let mut keys: Vec<Arc<dyn Identity + Send + Sync>> = Vec::new();
        for line in lines.filter(|line| !line.is_empty() && !line.starts_with('#')) {
            match (
                line.parse::<x25519::Identity>(),
                line.parse::<pq::Identity>(),
            ) {
                (Ok(key), _) => keys.push(Arc::new(key)),
                (_, Ok(key)) => keys.push(Arc::new(key)),
                _ => bail!("expected only comments, and private keys such as AGE-SECRET-KEY-1…"),
            }
        }
        ensure!(!keys.is_empty(), "it holds no key");
        Ok(Self(keys))
    }

    pub(crate) fn reader<'a>(&self, mut stored: impl Read + 'a) -> Result<Box<dyn Read + 'a>> {
        let mut start = Vec::new();
        (stored.by_ref().take(AGE_MAGIC.len() as u64)).read_to_end(&mut start)?;
        let is_encrypted = start == AGE_MAGIC;
        let stored = BufReader::new(Cursor::new(start).chain(stored));
        if !is_encrypted {
            return Ok(Box::new(stored));
        }
        ensure!(
            !self.0.is_empty(),
            "it is encrypted: name the private key's file with --identity"
        );
        let reader = Decryptor::new_buffered(stored)
            .and_then(|decryptor| decryptor.decrypt(self.0.iter().map(|key| &**key as _)))
            .context("the key is wrong, or the object is damaged")?;
        Ok(Box::new(reader))
    }
}

impl Encryptor {
    pub fn update(&mut self, piece: &[u8]) -> io::Result<Vec<u8>> {
        let Some((writer, output)) = &mut self.0 else {
            return Ok(piece.to_vec());
        };
        writer.write_all(piece)?;
        Ok(Vec::from_iter(output.try_iter()).concat())
    }

    pub fn finish(self) -> io::Result<Vec<u8>> {
        let Some((writer, output)) = self.0 else {
            return Ok(Vec::new());
        };
        writer.finish()?;
        Ok(Vec::from_iter(output.try_iter()).concat())
    }
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.send(bytes.to_vec()).map_err(io::Error::other)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
