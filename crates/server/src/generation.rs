//! Telling clients this cluster's [`Generation`], and refusing those that have used a later one.

use http::{HeaderMap, HeaderName, HeaderValue};
use tidewater_wire::{Generation, Status, errors};

const GENERATION: HeaderName = HeaderName::from_static(Generation::HEADER);

pub(crate) struct OwnGeneration {
    generation: Generation,
    /// The generation as text. `None` for a cluster that was never restored, and so supersedes none.
    text: Option<HeaderValue>,
}

impl OwnGeneration {
    pub fn new(generation: Generation) -> Self {
        let text = || HeaderValue::try_from(generation.to_string()).expect("it is ASCII");
        Self {
            generation,
            text: (generation.epoch_micros > 0).then(text),
        }
    }

    /// The header of every successful reply.
    pub fn header(&self) -> Option<(HeaderName, HeaderValue)> {
        Some((GENERATION, self.text.clone()?))
    }

    pub fn check_request(&self, headers: &HeaderMap) -> Result<(), Status> {
        let seen = (headers.get(GENERATION)).and_then(|text| Generation::parse(text.as_bytes()));
        match seen.is_some_and(|seen| seen.supersedes(self.generation)) {
            true => Err(errors::SUPERSEDED),
            false => Ok(()),
        }
    }
}
