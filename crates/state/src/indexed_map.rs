//! A copy-on-write ordered map by number, whose busy entries are found without a search.
//!
//! The entries in use are nearly always a run of consecutive numbers: the books of picked lease ids,
//! or the coming slots of deadlines. Such an entry lives in a table, at its number modulo the table's
//! length. An entry moves there when [`IndexedMap::get_or_default`] meets it a second time, so scattered
//! numbers that are used once stay in the ordered map and displace nothing.

use std::ops::RangeBounds;

use imbl::OrdMap;
use triomphe::Arc;

/// Enough for 4,000,000 consecutive lease ids, or for 32 s of deadlines. The first write after a
/// snapshot copies the table.
const MAX_TABLE_LEN: usize = if cfg!(test) { 8 } else { 1024 };

#[derive(Clone)]
pub(crate) struct IndexedMap<V> {
    /// Every number, with `None` for one whose value is in the table.
    ordered: OrdMap<i64, Option<V>>,
    /// Its length is a power of two.
    table: Arc<Vec<Option<(i64, V)>>>,
}

impl<V> Default for IndexedMap<V> {
    fn default() -> Self {
        Self {
            ordered: OrdMap::new(),
            table: Arc::new(vec![None]),
        }
    }
}

impl<V: Clone + Default> IndexedMap<V> {
    #[inline]
    pub fn get(&self, number: i64) -> Option<&V> {
        (self.in_table(number)).or_else(|| self.ordered.get(&number)?.as_ref())
    }

    #[inline]
    pub fn get_mut(&mut self, number: i64) -> Option<&mut V> {
        match self.in_table(number) {
            Some(_) => self.cell_mut(number).as_mut().map(|(_, value)| value),
            None => self.ordered.get_mut(&number)?.as_mut(),
        }
    }

    #[inline]
    pub fn get_or_default(&mut self, number: i64) -> &mut V {
        if self.in_table(number).is_none() {
            match self.ordered.get_mut(&number).and_then(Option::take) {
                Some(value) => self.move_to_table(number, value),
                None => drop(self.ordered.insert(number, Some(V::default()))),
            }
        }
        self.get_mut(number).expect("the entry is present")
    }

    pub fn remove(&mut self, number: i64) -> Option<V> {
        let value = self.ordered.remove(&number)?;
        value.or_else(|| Some(self.cell_mut(number).take()?.1))
    }

    pub fn first_number(&self) -> Option<i64> {
        self.ordered.get_min().map(|(number, _)| *number)
    }

    pub fn range(&self, numbers: impl RangeBounds<i64>) -> impl Iterator<Item = (i64, &V)> {
        self.ordered.range(numbers).map(|(&number, value)| {
            let value = value.as_ref().or_else(|| self.in_table(number));
            (number, value.expect("the table has the value"))
        })
    }

    /// The table grows while that avoids a collision. After that the older entry gives way.
    fn move_to_table(&mut self, number: i64, value: V) {
        while self.cell_mut(number).is_some() && self.table.len() < MAX_TABLE_LEN {
            let larger = vec![None; 2 * self.table.len()];
            let entries = std::mem::replace(Arc::make_mut(&mut self.table), larger);
            for (number, value) in entries.into_iter().flatten() {
                *self.cell_mut(number) = Some((number, value));
            }
        }
        if let Some((number, value)) = self.cell_mut(number).replace((number, value)) {
            self.ordered.insert(number, Some(value));
        }
    }

    #[inline]
    fn in_table(&self, number: i64) -> Option<&V> {
        let (found, value) = self.table[self.position(number)].as_ref()?;
        (*found == number).then_some(value)
    }

    #[inline]
    fn cell_mut(&mut self, number: i64) -> &mut Option<(i64, V)> {
        let position = self.position(number);
        &mut Arc::make_mut(&mut self.table)[position]
    }

    #[inline]
    fn position(&self, number: i64) -> usize {
        number as usize & (self.table.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

    use super::*;

    #[test]
    fn a_map_and_its_snapshots_match_a_sorted_map_when_numbers_collide() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let (mut map, mut model) = (IndexedMap::<u64>::default(), BTreeMap::new());
        let mut snapshots = Vec::new();
        for step in 0..5000 {
            let number = random.random_range(-20..20);
            match random.random_range(0..4) {
                0 => assert_eq!(map.remove(number), model.remove(&number)),
                1 => assert_eq!(map.get_mut(number), model.get_mut(&number)),
                _ => {
                    *map.get_or_default(number) += step;
                    *model.entry(number).or_default() += step;
                }
            }
            assert_eq!(map.get(-number), model.get(&-number));
            assert_eq!(map.first_number(), model.keys().next().copied());
            snapshots.extend((step % 50 == 0).then(|| (map.clone(), model.clone(), number)));
        }
        for (map, model, first) in snapshots {
            let expected = model.range(first..).map(|(number, value)| (*number, value));
            assert!(map.range(first..).eq(expected));
        }
    }
}
