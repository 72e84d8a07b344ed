//! The same records in the two maps that the state's own tree competes with.

use std::{collections::BTreeMap, hint::black_box, sync::Arc, time::Instant};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tidewater_state::Record;
use tidewater_wire::{LeaseId, Revision};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const KEYS: usize = 2_000_000;

fn time(what: &str, count: usize, each: impl FnMut(usize)) {
    let start = Instant::now();
    (0..count).for_each(each);
    println!("{what:<48}{:.2?}", start.elapsed() / count as u32);
}

macro_rules! measure {
    ($map:ty) => {{
        println!(stringify!($map));
        let mut map = <$map>::new();
        let key = |number| Arc::<[u8]>::from(format!("/data/{number:010}").as_bytes());
        let record =
            |key: &[u8]| Record::new(key, &[7; 1024], Revision(2), Revision(2), 1, LeaseId(0));
        let put = |map: &mut $map, key: Arc<[u8]>| drop(map.insert(key.clone(), record(&key)));
        let mut random = SmallRng::seed_from_u64(1);
        let mut any_key = || key(random.random_range(0..KEYS));
        time("create, in order", KEYS, |number| {
            put(&mut map, key(number))
        });
        time("overwrite, uniform", 500_000, |_| put(&mut map, any_key()));
        time("get, uniform", 500_000, |_| {
            _ = black_box(map.get(&any_key()).unwrap().wire().to_vec())
        });
        time("snapshot", 1, |_| std::mem::forget(map.clone()));
        time("count every key", 3, |_| {
            _ = black_box(map.range(key(0)..).count())
        });
        time("oldest of 40,000", 100, |_| {
            black_box(
                map.range(key(0)..key(40_000))
                    .map(|(_, record)| record.create_revision())
                    .min(),
            );
        });
    }};
}

fn main() {
    measure!(imbl::OrdMap<Arc<[u8]>, Record>);
    measure!(BTreeMap<Arc<[u8]>, Record>);
}
