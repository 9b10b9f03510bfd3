//! The compressor of all messages between stations and to readers: raw DEFLATE.

use std::cell::RefCell;

use miniz_oxide::deflate::core::{
    CompressorOxide, TDEFLFlush, TDEFLStatus, create_comp_flags_from_zip_params,
};
use miniz_oxide::inflate::decompress_to_vec_with_limit;

/// Shorter inputs do not repay a Huffman table.
const MIN_COMPRESSED_BYTES: usize = 32;
const COMPRESSION_LEVEL: i32 = 2;

thread_local! {
    /// Allocating a compressor takes longer than compressing a typical column.
    static COMPRESSOR: RefCell<CompressorOxide> = RefCell::new(CompressorOxide::new(
        create_comp_flags_from_zip_params(COMPRESSION_LEVEL, 0, 0),
    ));
}

/// Returns the DEFLATE stream of `plain` if it is shorter than `plain`.
pub fn compress(plain: &[u8]) -> Option<Vec<u8>> {
    if plain.len() < MIN_COMPRESSED_BYTES {
        return None;
    }
    let mut output = vec![0; plain.len() - 1];
    let (status, _, output_length) = COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.reset();
        miniz_oxide::deflate::core::compress(compressor, plain, &mut output, TDEFLFlush::Finish)
    });
    output.truncate(output_length);
    (status == TDEFLStatus::Done).then_some(output)
}

/// Reverses [`compress`]. Returns `None` if `stream` is malformed or expands beyond `max_bytes`.
pub fn decompress(stream: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    decompress_to_vec_with_limit(stream, max_bytes).ok()
}
