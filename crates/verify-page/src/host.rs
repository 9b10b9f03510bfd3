//! The functions that the module imports. It has no other access to the browser.
#![allow(
    unsafe_code,
    reason = "the host accesses only the given range of memory"
)]

use std::collections::HashSet;
use std::io;

use pastnet_evidence::Hash;

#[link(wasm_import_module = "host")]
unsafe extern "C" {
    fn read_request(buffer: *mut u8, length: usize);
    /// Returns the number of bytes read, or -1 for an error.
    fn read_file(file_index: usize, offset: u64, buffer: *mut u8, length: usize) -> isize;
    fn write_response(buffer: *const u8, length: usize);
    pub safe fn get_time_ms() -> u64;
    fn read_cache_keys(buffer: *mut u8, length: usize);
    fn write_cache_keys(buffer: *const u8, length: usize);
}

pub fn receive_request(length: usize) -> Vec<u8> {
    let mut request = vec![0; length];
    unsafe { read_request(request.as_mut_ptr(), length) };
    request
}

pub fn receive_cache_keys(length: usize) -> HashSet<Hash> {
    let mut bytes = vec![0; length];
    unsafe { read_cache_keys(bytes.as_mut_ptr(), length) };
    bytes.as_chunks().0.iter().copied().collect()
}

pub fn send_cache_keys(cache_keys: HashSet<Hash>) {
    let bytes = Vec::from_iter(cache_keys).into_flattened();
    unsafe { write_cache_keys(bytes.as_ptr(), bytes.len()) };
}

/// Reads from the request's file `file_index`, and returns the number of bytes.
pub fn read_file_at(file_index: usize, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
    let length = unsafe { read_file(file_index, offset, buffer.as_mut_ptr(), buffer.len()) };
    usize::try_from(length).map_err(|_| {
        io::Error::other(
            "the browser cannot read the file; if it was changed or moved, choose it again",
        )
    })
}

pub fn send_response(response: &serde_json::Value) {
    let text = response.to_string();
    unsafe { write_response(text.as_ptr(), text.len()) };
}
