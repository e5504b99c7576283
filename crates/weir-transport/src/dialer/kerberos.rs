//! Gets a Negotiate token (RFC 4559) from the user's Kerberos tickets, through the system's GSSAPI library.
//!
//! The library is loaded at its first use, so that no computer needs it to start Weir.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// The calls of the library that have not returned.
static REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Whether this process waits for the library, whose lookups and connections the dialer cannot keep out of a TUN device.
pub fn is_requesting_ticket() -> bool {
    REQUEST_COUNT.load(SeqCst) > 0
}

/// Blocks while it asks a KDC. The error says why there is no token for `HTTP@host`.
#[cfg(not(target_os = "linux"))]
pub fn create_token(_host: &str) -> Result<Vec<u8>, String> {
    Err("Kerberos is supported only on Linux".into())
}

#[cfg(target_os = "linux")]
pub fn create_token(host: &str) -> Result<Vec<u8>, String> {
    REQUEST_COUNT.fetch_add(1, SeqCst);
    let result = gssapi::create_token(host);
    REQUEST_COUNT.fetch_sub(1, SeqCst);
    result
}

#[cfg(target_os = "linux")]
mod gssapi {
    use std::{ffi::c_void, ptr::null_mut, sync::LazyLock};

    use libloading::Library;

    /// 1.2.840.113554.1.2.1.4, for a name of the form `SERVICE@HOST`.
    const HOST_BASED_SERVICE_OID: &[u8] = b"\x2a\x86\x48\x86\xf7\x12\x01\x02\x01\x04";
    /// 1.3.6.1.5.5.2.
    const SPNEGO_OID: &[u8] = b"\x2b\x06\x01\x05\x05\x02";
    /// The other bits of a major status are no errors.
    const ERROR_MASK: u32 = 0xffff_0000;

    // SAFETY: the library's initializers have no preconditions.
    static LIBRARY: LazyLock<Result<Library, String>> =
        LazyLock::new(|| unsafe { Library::new("libgssapi_krb5.so.2") }.map_err(|error| error.to_string()));

    /// `gss_buffer_desc` with `usize`, and `gss_OID_desc` with `u32`.
    #[repr(C)]
    struct Bytes<Length> {
        length: Length,
        data: *const u8,
    }

    type Handle = *mut c_void;
    type Buffer = Bytes<usize>;
    type Oid = Bytes<u32>;
    type ImportName = unsafe extern "C" fn(&mut u32, &Buffer, &Oid, &mut Handle) -> u32;
    /// The handles after the lifetime are the channel bindings, the input token, and outputs that are not needed.
    type InitContext = unsafe extern "C" fn(
        &mut u32,
        Handle,
        &mut Handle,
        Handle,
        &Oid,
        u32,
        u32,
        Handle,
        Handle,
        Handle,
        &mut Buffer,
        Handle,
        Handle,
    ) -> u32;
    type DeleteContext = unsafe extern "C" fn(&mut u32, &mut Handle, Handle) -> u32;
    type Release<T> = unsafe extern "C" fn(&mut u32, &mut T) -> u32;

    /// Blocks while it asks a KDC. The error says why there is no token for `HTTP@host`.
    pub fn create_token(host: &str) -> Result<Vec<u8>, String> {
        let (library, service) = (LIBRARY.as_ref()?, format!("HTTP@{host}"));
        let [name_type, mechanism] =
            [HOST_BASED_SERVICE_OID, SPNEGO_OID].map(|oid| Oid { length: oid.len() as u32, data: oid.as_ptr() });
        let (mut name, mut context, mut minor_status, null) = (null_mut(), null_mut(), 0, null_mut());
        let mut output = Buffer { length: 0, data: std::ptr::null() };
        let describe_error = |error: libloading::Error| error.to_string();
        // SAFETY: the types are those of RFC 2744. Each input outlives its call, `output` is copied before its release,
        // and each release accepts a null handle.
        unsafe {
            let import_name = library.get::<ImportName>("gss_import_name").map_err(describe_error)?;
            let init_context = library.get::<InitContext>("gss_init_sec_context").map_err(describe_error)?;
            let delete_context = library.get::<DeleteContext>("gss_delete_sec_context").map_err(describe_error)?;
            let release_name = library.get::<Release<Handle>>("gss_release_name").map_err(describe_error)?;
            let release_buffer = library.get::<Release<Buffer>>("gss_release_buffer").map_err(describe_error)?;
            let input = Buffer { length: service.len(), data: service.as_ptr() };
            let mut status = import_name(&mut minor_status, &input, &name_type, &mut name);
            if status & ERROR_MASK == 0 {
                status = init_context(
                    &mut minor_status,
                    null,
                    &mut context,
                    name,
                    &mechanism,
                    0,
                    0,
                    null,
                    null,
                    null,
                    &mut output,
                    null,
                    null,
                );
            }
            let result = match status & ERROR_MASK == 0 && output.length > 0 {
                true => Ok(std::slice::from_raw_parts(output.data, output.length).to_vec()),
                false => Err(format!("no ticket for {service}: GSSAPI status {status:#x}, {minor_status:#x}")),
            };
            release_buffer(&mut minor_status, &mut output);
            release_name(&mut minor_status, &mut name);
            delete_context(&mut minor_status, &mut context, null);
            result
        }
    }
}
