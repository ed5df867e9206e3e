//! Decompresses a record batch, and stops at [`BATCH_BYTES_MAX`]. The protocol library's own code has no such limit.

use std::io::Read;

use bytes::{Buf, Bytes};
use ruzstd::decoding::StreamingDecoder;

use crate::Refusal;
use crate::fields::{malformed, take, too_large};
use crate::limits::{BATCH_BYTES_MAX, ZSTD_WINDOW_BYTES_MAX};

/// Java's framing of Snappy begins with this and two version numbers. librdkafka sends one bare block.
const SNAPPY_MAGIC: &[u8] = b"\x82SNAPPY\0";

pub fn decompress(codec: i16, compressed: Bytes) -> Result<Bytes, Refusal> {
    let source = &compressed[..];
    match codec {
        0 => return Ok(compressed),
        1 => read(flate2::bufread::MultiGzDecoder::new(source)),
        2 => snappy(compressed),
        3 => read(lz4_flex::frame::FrameDecoder::new(source)),
        4 => read(StreamingDecoder::new_with_max_window_size(source, ZSTD_WINDOW_BYTES_MAX).map_err(malformed)?),
        _ => Err(malformed("its compression is unknown")),
    }
    .map(|plain| plain.into_boxed_slice().into())
}

fn read(decoder: impl Read) -> Result<Vec<u8>, Refusal> {
    let mut plain = Vec::new();
    decoder.take(BATCH_BYTES_MAX as u64 + 1).read_to_end(&mut plain).map_err(malformed)?;
    (plain.len() <= BATCH_BYTES_MAX).then_some(plain).ok_or_else(too_large)
}

fn snappy(mut compressed: Bytes) -> Result<Vec<u8>, Refusal> {
    let mut plain = Vec::new();
    if !compressed.starts_with(SNAPPY_MAGIC) {
        return snappy_block(&compressed, &mut plain).map(|()| plain);
    }
    take(&mut compressed, SNAPPY_MAGIC.len() + 8)?;
    while !compressed.is_empty() {
        let length = compressed.try_get_u32()?;
        snappy_block(&take(&mut compressed, length)?, &mut plain)?;
    }
    Ok(plain)
}

fn snappy_block(block: &[u8], plain: &mut Vec<u8>) -> Result<(), Refusal> {
    let (start, length) = (plain.len(), snap::raw::decompress_len(block).map_err(malformed)?);
    if length > BATCH_BYTES_MAX - start {
        return Err(too_large());
    }
    plain.resize(start + length, 0);
    snap::raw::Decoder::new().decompress(block, &mut plain[start..]).map(drop).map_err(malformed)
}
