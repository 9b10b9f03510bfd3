//! The attributes that both the import and the totals of counters interpret.

pub use pastnet_evidence::{ROLLOVER_ATTRIBUTE, SAME_REGISTER_ATTRIBUTE, is_attribute};
use pastnet_protocol::Decimal;

/// Returns the value of the attribute `counter rollover`, if `text` is a valid one.
pub fn parse_modulus(text: &str) -> Option<Decimal> {
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    let digit_count = text.bytes().filter(u8::is_ascii_digit).count();
    (text.splitn(2, '.').all(is_digits) && digit_count <= 18).then(|| text.parse().ok())?
}
