//! Whole numbers as JSON and YAML may spell them, such as `1.5e3`.

/// No 64-bit number has more.
pub(crate) const MAX_DIGITS: usize = 20;

/// A whole number that may be written as a float, in digits and exactly. `None` if it is no such
/// number, or too long for 64 bits.
pub(crate) fn in_digits(text: &str) -> Option<String> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (sign, mantissa) = match mantissa.strip_prefix('-') {
        Some(rest) => ("-", rest),
        None => ("", mantissa.strip_prefix('+').unwrap_or(mantissa)),
    };
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let all = [whole, fraction].concat();
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    if !is_digits(&all) || !is_digits(exponent.strip_prefix(['+', '-']).unwrap_or(exponent)) {
        return None;
    }
    let digits = all.trim_matches('0');
    if digits.is_empty() {
        return Some("0".to_owned());
    }
    let exponent = exponent.parse::<i32>().ok()?;
    let trailing = all.len() - all.trim_end_matches('0').len();
    let zeros = (trailing.checked_add_signed(exponent as isize)?).checked_sub(fraction.len())?;
    (digits.len() + zeros <= MAX_DIGITS).then(|| [sign, digits, &"0".repeat(zeros)].concat())
}
