//! The attributes that both the import and the totals of counters interpret.

use pastnet_protocol::Decimal;

/// The attribute whose value is the modulus of a counter's register.
pub const ROLLOVER_ATTRIBUTE: &str = "counter rollover";

/// The attribute whose value `yes` or `true` states that a device reads the register of the one that it replaced.
pub const SAME_REGISTER_ATTRIBUTE: &str = "same register";

/// Returns whether the column `name` is a spelling of `attribute`.
pub fn is_attribute(name: &str, attribute: &str) -> bool {
    (name.replace('_', " ")).eq_ignore_ascii_case(attribute)
}

/// Returns the value of the attribute `counter rollover`, if `text` is a valid one.
pub fn parse_modulus(text: &str) -> Option<Decimal> {
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    let digit_count = text.bytes().filter(u8::is_ascii_digit).count();
    (text.splitn(2, '.').all(is_digits) && digit_count <= 18).then(|| text.parse().ok())?
}
