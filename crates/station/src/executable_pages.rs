//! Unmaps the pages of the executable that only the start of a station uses.
//!
//! The binary holds every command, and the kernel maps whole groups of pages around each fault.
//! See `journal/real-load-cost.md` for the gain.

/// Removes the read-only segments of the executable from the resident set. The page cache keeps
/// them, and a later access maps a page again.
#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
#[allow(unsafe_code)]
pub(crate) fn release_executable_pages() {
    use std::ffi::{c_int, c_void};

    unsafe extern "C" fn release_object(
        object: *mut libc::dl_phdr_info,
        _size: usize,
        _data: *mut c_void,
    ) -> c_int {
        // SAFETY: The loader passes a valid description with `dlpi_phnum` program headers.
        let (base, headers) = unsafe {
            let object = &*object;
            let headers = std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
            (object.dlpi_addr, headers)
        };
        let page_bytes = rustix::param::page_size() as u64;
        for header in headers {
            let start = (base + header.p_vaddr).next_multiple_of(page_bytes);
            let end = (base + header.p_vaddr + header.p_filesz) / page_bytes * page_bytes;
            if header.p_type == libc::PT_LOAD && header.p_flags & libc::PF_W == 0 && start < end {
                // SAFETY: The pages lie inside a file mapping that is never written, because
                // position-independent code has no relocations there, so their contents stay the
                // same. A failure only leaves them mapped.
                unsafe {
                    libc::madvise(
                        start as *mut c_void,
                        (end - start) as usize,
                        libc::MADV_DONTNEED,
                    );
                }
            }
        }
        // The executable comes first. A result other than 0 skips the shared libraries.
        1
    }

    // SAFETY: `release_object` has the expected signature and ignores its data pointer.
    unsafe { libc::dl_iterate_phdr(Some(release_object), std::ptr::null_mut()) };
}

/// Does nothing on this system.
#[cfg(not(all(target_os = "linux", target_pointer_width = "64")))]
pub(crate) fn release_executable_pages() {}
