//! Lengths of time, as people write them.

use std::time::Duration;

use humantime::DurationError;

const MAX_BYTES: usize = 48;
const MAX_DIGITS: usize = 11;

/// Such as `500ms` or `1h30m`. `humantime` panics on a sum of exactly 2^64 seconds, which no text
/// within the limits above can reach.
pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    let digits = |number: &str| number.bytes().filter(u8::is_ascii_digit).count();
    let mut numbers = text.split(|letter: char| letter.is_alphabetic() || letter == '.');
    if text.len() > MAX_BYTES || numbers.any(|number| digits(number) > MAX_DIGITS) {
        return Err(DurationError::NumberOverflow);
    }
    humantime::parse_duration(text)
}
