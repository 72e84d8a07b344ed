//! What storage needs of the real file system, and that the disk in memory agrees.

use std::fs;

use tidewater_storage::{MemDisk, RealDisk, StorageError, read_small_file, write_small_file};

/// To a process, a volume mounted over its folder is another folder at the same path.
#[test]
fn files_stay_in_the_folder_that_was_opened() {
    let root = tempfile::tempdir().unwrap();
    let (path, hidden) = (root.path().join("data"), root.path().join("hidden"));
    let disk = RealDisk::open(&path).unwrap();
    fs::rename(&path, &hidden).unwrap();
    fs::create_dir(&path).unwrap();
    fs::write(path.join("theirs"), "precious").unwrap();

    let _lock = disk.lock().unwrap();
    write_small_file(&disk, "ours", b"1").unwrap();
    write_small_file(&disk.folder("inner").unwrap(), "ours", b"2").unwrap();
    assert_eq!(disk.list().unwrap(), ["ours"]);
    assert_eq!(read_small_file(&disk, "theirs").unwrap(), None);
    assert!(matches!(
        disk.remove("theirs"),
        Err(StorageError::NotFound(_))
    ));

    assert_eq!(fs::read_dir(&path).unwrap().count(), 1);
    assert!(hidden.join("inner/ours").exists());
    assert!(RealDisk::open(&path).unwrap().lock().is_ok());
    assert!(RealDisk::open(&hidden).unwrap().lock().is_err());
}

#[test]
fn a_birthmark_survives_a_move_and_not_a_copy() {
    let root = tempfile::tempdir().unwrap();
    let marks = |folder: &str| {
        let disk = RealDisk::open(root.path().join(folder)).unwrap();
        let file = disk.open("file").unwrap();
        [disk.birthmark().unwrap(), file.birthmark().unwrap()]
    };
    for folder in ["first", "copy"] {
        fs::create_dir(root.path().join(folder)).unwrap();
        fs::write(root.path().join(folder).join("file"), "same").unwrap();
    }
    let original = marks("first");
    fs::rename(root.path().join("first"), root.path().join("moved")).unwrap();
    assert_eq!(marks("moved"), original);
    let copy = marks("copy");
    assert!(!copy[0].matches(original[0]) && !copy[1].matches(original[1]));
}

#[test]
fn a_disk_in_memory_is_copied_silently_or_noticeably() {
    let memory = MemDisk::new();
    memory.disk().create("file").unwrap();
    let marks = |memory: &MemDisk| {
        let disk = memory.disk();
        let file = disk.open("file").unwrap();
        [disk.birthmark().unwrap(), file.birthmark().unwrap()]
    };
    let (original, copy) = (marks(&memory), marks(&memory.noticed_copy()));
    assert_eq!(marks(&memory.image()), original);
    assert!(!copy[0].matches(original[0]) && !copy[1].matches(original[1]));
}
