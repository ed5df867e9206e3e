//! What passes between QUIC and the kernel in one piece.

/// The kernel joins datagrams up to this size.
pub(super) const BATCH_BYTES_MAX: usize = 64 << 10;

/// Datagrams laid end to end. All but the last are `stride` bytes long.
#[derive(Clone, Copy, Debug)]
pub struct Batch<'a> {
    pub bytes: &'a [u8],
    pub stride: usize,
}

impl<'a> Batch<'a> {
    pub fn datagrams(self) -> std::slice::Chunks<'a, u8> {
        self.bytes.chunks(self.stride.max(1))
    }
}
