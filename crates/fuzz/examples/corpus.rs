//! Writes each target's samples into a folder of its own under the given one.

use std::{env, fs, io, path::Path};

fn main() -> io::Result<()> {
    let root = env::args()
        .nth(1)
        .ok_or(io::Error::other("usage: corpus FOLDER"))?;
    for target in tidewater_fuzz::TARGETS {
        let folder = Path::new(&root).join(target.name);
        fs::create_dir_all(&folder)?;
        for (number, sample) in (target.samples)().iter().enumerate() {
            fs::write(folder.join(format!("sample-{number}")), sample)?;
        }
    }
    Ok(())
}
