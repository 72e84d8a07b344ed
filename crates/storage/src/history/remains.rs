//! What is left of revisions that damage has broken, and how several nodes' remains make them whole.
//!
//! Every node has the same changes in the same order. So two [`Stretch`]es that share a change are
//! parts of one, and a revision is whole again once one stretch reaches from its start to its end:
//!
//! ```text
//! one node      4  ?  6  7  8
//! another       4  5  ?  7  8
//! a third       4  5  6  ?  8
//! ```

use tidewater_state::{Change, Record};
use tidewater_wire::Revision;

use super::{Gap, History, page::cold_prev};
use crate::{
    codec::{self, Decoder, Encode, Format, PREAMBLE_BYTES},
    error::{Result, StorageError},
};

const FORMAT: Format = Format {
    magic: *b"tidewater-hr",
    version: 1,
};
const SOURCE: &str = "remains of history from a peer";

/// Whole revisions, with all their changes.
pub(super) struct Intact {
    pub span: Gap,
    pub changes: Vec<Change>,
}

#[derive(Clone)]
pub(super) struct Piece {
    pub record: Record,
    /// `None` if it is lost.
    pub prev: Option<Option<Record>>,
}

/// Consecutive changes. It has all those of `span`, which may be empty or reversed, and may begin
/// with the end of the revision before that and end with the start of the one after.
#[derive(Clone)]
pub(super) struct Stretch {
    pub span: Gap,
    pub pieces: Vec<Piece>,
}

impl Piece {
    fn revision(&self) -> Revision {
        self.record.mod_revision()
    }

    fn is_same(&self, other: &Self) -> bool {
        self.record.wire() == other.record.wire()
    }
}

impl Stretch {
    /// The previous values that are stubs count as lost.
    pub fn without_stubs(span: Gap, changes: &[Change]) -> Self {
        let pieces = changes.iter().map(|change| Piece {
            record: change.record.clone(),
            prev: cold_prev(change).is_none().then(|| change.prev.clone()),
        });
        let pieces = pieces.collect();
        Self { span, pieces }
    }

    /// The runs of revisions that have all their changes and previous values, oldest first.
    pub fn intact(&self) -> impl Iterator<Item = Intact> {
        let broken = self.pieces.iter().filter(|piece| piece.prev.is_none());
        let broken = broken.map(|piece| Gap {
            after: piece.revision().previous(),
            through: piece.revision(),
        });
        self.span.without_sorted(broken).into_iter().map(|span| {
            let changes = self.pieces_in(span).iter().map(|piece| Change {
                record: piece.record.clone(),
                prev: piece.prev.clone().flatten(),
            });
            let changes = changes.collect();
            Intact { span, changes }
        })
    }

    /// What it has of these revisions, if anything.
    pub fn part(&self, of: Gap) -> Option<Self> {
        let span = Gap {
            after: self.span.after.max(of.after),
            through: self.span.through.min(of.through),
        };
        let pieces = self.pieces_in(of).to_vec();
        (!pieces.is_empty()).then_some(Self { span, pieces })
    }

    fn pieces_in(&self, span: Gap) -> &[Piece] {
        let count = |through| (self.pieces).partition_point(|piece| piece.revision() <= through);
        &self.pieces[count(span.after)..count(span.through)]
    }

    /// Takes in `other`, if that starts within this one.
    fn absorb(&mut self, other: &Self) -> bool {
        let starts = |piece: &Piece| other.pieces.first().is_some_and(|it| it.is_same(piece));
        let Some(at) = self.pieces.iter().position(starts) else {
            return false;
        };
        let shared = &mut self.pieces[at..];
        if !shared.iter().zip(&other.pieces).all(|(a, b)| a.is_same(b)) {
            return false;
        }
        for (ours, theirs) in shared.iter_mut().zip(&other.pieces) {
            ours.prev = ours.prev.take().or_else(|| theirs.prev.clone());
        }
        let shared = shared.len();
        (self.pieces).extend(other.pieces.iter().skip(shared).cloned());
        self.span.after = self.span.after.min(other.span.after);
        self.span.through = self.span.through.max(other.span.through);
        true
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.span.after.0.cast_unsigned());
        out.varint(self.span.through.0.cast_unsigned());
        out.varint(self.pieces.len() as u64);
        for Piece { record, prev } in &self.pieces {
            out.sized(record.wire());
            let prev = (prev.as_ref()).filter(|prev| !prev.as_ref().is_some_and(Record::is_cold));
            out.varint(prev.is_some().into());
            out.sized(prev.and_then(Option::as_ref).map_or(&[], Record::wire));
        }
    }

    fn decode(input: &mut Decoder) -> Option<Self> {
        let mut revision = || Some(Revision(input.varint()?.cast_signed()));
        let (after, through) = (revision()?, revision()?);
        let pieces = (0..input.varint()?).map(|_| {
            let record = Record::from_wire(input.sized()?).ok()?;
            let prev = match (input.varint()?, input.sized()?) {
                (0, _) => None,
                (_, []) => Some(None),
                (_, wire) => Some(Some(Record::from_wire(wire).ok()?)),
            };
            Some(Piece { record, prev })
        });
        let pieces: Vec<_> = pieces.collect::<Option<_>>()?;
        let span = Gap { after, through };
        (pieces.is_sorted_by_key(Piece::revision)).then_some(Self { span, pieces })
    }
}

impl History {
    /// What damaged files have of these revisions, for [`piece_together`](Self::piece_together).
    /// `None` unless this node is [lacking](Self::lacking) them all.
    pub fn remains(&self, span: Gap) -> Option<Vec<u8>> {
        let condemned = self.condemned.lock();
        let stretches = condemned.iter().flat_map(|file| &file.remains);
        let parts: Vec<_> = stretches.filter_map(|it| it.part(span)).collect();
        drop(condemned);
        let mut out = FORMAT.preamble();
        parts.iter().for_each(|part| part.encode(&mut out));
        codec::close_block(&mut out, PREAMBLE_BYTES, 0);
        // Asked last, since the remains go once their revisions are whole.
        span.without(&self.lacking()).is_empty().then_some(out)
    }

    /// Writes the revisions of `span` that are whole in several nodes' remains together. Returns
    /// whether there are any.
    pub fn piece_together(&self, span: Gap, remains: &[Vec<u8>]) -> Result<bool> {
        let damaged = || StorageError::damaged(SOURCE, "they cannot be decoded");
        let mut joined: Vec<Stretch> = Vec::new();
        for encoded in remains {
            let block = codec::open_block(FORMAT.check(SOURCE, encoded)?, 0);
            let mut input = Decoder(block.ok_or_else(damaged)?);
            while !input.is_empty() {
                let mut stretch = Stretch::decode(&mut input).ok_or_else(damaged)?;
                if let Some(at) = joined.iter_mut().position(|it| it.absorb(&stretch)) {
                    stretch = joined.swap_remove(at);
                }
                joined.retain(|other| !stretch.absorb(other));
                joined.push(stretch);
            }
        }
        let parts: Vec<_> = joined.iter().filter_map(|it| it.part(span)).collect();
        let (upkeep, mut found) = (&mut self.upkeep.lock(), false);
        for run in parts.iter().flat_map(Stretch::intact) {
            self.fill(upkeep, run.span, None, &run.changes)?;
            found = true;
        }
        Ok(found)
    }
}
