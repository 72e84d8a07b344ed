//! One setting, from a flag, a variable or the file.

use super::flags::Flag;

/// A value as the operator wrote it.
pub struct Setting {
    pub flag: Flag,
    pub text: String,
    /// How to name it in a message: the flag, the variable, or the key and its file.
    pub origin: String,
}
