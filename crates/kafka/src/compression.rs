//! Decompresses a record batch, and stops at [`BATCH_BYTES_MAX`]. The protocol library's own code has no such limit.

use std::io::Read;

use bytes::{Buf, Bytes};
use ruzstd::decoding::StreamingDecoder;
use ruzstd::decoding::errors::FrameDecoderError;

use crate::Refusal;
use crate::fields::{malformed, take, too_large};
use crate::limits::{BATCH_BYTES_MAX, ZSTD_WINDOW_BYTES_MAX};

/// Java's framing of Snappy begins with this and two version numbers. librdkafka sends one bare block.
const SNAPPY_MAGIC: &[u8] = b"\x82SNAPPY\0";
/// The low four bits are free in that of a frame which holds no data.
const ZSTD_SKIPPABLE_MAGIC: u32 = 0x184d_2a50;
/// In the fifth byte of a frame. Without it, the sixth describes the window.
const ZSTD_HAS_NO_WINDOW: u8 = 0x20;

/// After a refusal, the bytes are the records' beginning.
pub fn decompress(codec: i16, compressed: Bytes) -> (Bytes, Result<(), Refusal>) {
    let (source, mut plain) = (&compressed[..], Vec::new());
    let outcome = match codec {
        0 => return (compressed.clone(), check_length(source)),
        1 => read(flate2::bufread::MultiGzDecoder::new(source), &mut plain),
        2 => snappy(compressed, &mut plain),
        3 => lz4(source, &mut plain),
        4 => zstd(source, &mut plain),
        _ => Err(malformed("its compression is unknown")),
    };
    (plain.into_boxed_slice().into(), outcome)
}

fn check_length(plain: &[u8]) -> Result<(), Refusal> {
    (plain.len() <= BATCH_BYTES_MAX).then_some(()).ok_or_else(too_large)
}

fn read(decoder: impl Read, plain: &mut Vec<u8>) -> Result<(), Refusal> {
    decoder.take((BATCH_BYTES_MAX + 1 - plain.len()) as u64).read_to_end(plain).map_err(malformed)?;
    check_length(plain)
}

fn lz4(source: &[u8], plain: &mut Vec<u8>) -> Result<(), Refusal> {
    let mut decoder = lz4_flex::frame::FrameDecoder::new(source);
    while !decoder.get_ref().is_empty() {
        read(&mut decoder, plain)?;
    }
    Ok(())
}

fn zstd(mut source: &[u8], plain: &mut Vec<u8>) -> Result<(), Refusal> {
    while !source.is_empty() {
        if source.first_chunk().is_some_and(|&magic| u32::from_le_bytes(magic) & !0xf == ZSTD_SKIPPABLE_MAGIC) {
            let (_magic, length) = (source.try_get_u32()?, source.try_get_u32_le()?);
            source = source.get(length as usize..).ok_or_else(|| malformed("it is cut short"))?;
            continue;
        }
        let mut head = [0; 6];
        source.try_copy_to_slice(&mut head)?;
        // High levels ask for up to 128 MiB, but nothing can refer further back than a batch is long.
        if head[4] & ZSTD_HAS_NO_WINDOW == 0 {
            head[5] = head[5].min((ZSTD_WINDOW_BYTES_MAX.ilog2() as u8 - 10) << 3);
        }
        match StreamingDecoder::new_with_max_window_size(Read::chain(&head[..], &mut source), ZSTD_WINDOW_BYTES_MAX) {
            Err(FrameDecoderError::WindowSizeTooBig { .. }) => return Err(too_large()),
            decoder => read(decoder.map_err(malformed)?, plain)?,
        }
    }
    Ok(())
}

fn snappy(mut compressed: Bytes, plain: &mut Vec<u8>) -> Result<(), Refusal> {
    if !compressed.starts_with(SNAPPY_MAGIC) {
        return snappy_block(&compressed, plain);
    }
    take(&mut compressed, SNAPPY_MAGIC.len() + 8)?;
    while !compressed.is_empty() {
        let length = compressed.try_get_u32()?;
        snappy_block(&take(&mut compressed, length)?, plain)?;
    }
    Ok(())
}

fn snappy_block(block: &[u8], plain: &mut Vec<u8>) -> Result<(), Refusal> {
    let (start, length) = (plain.len(), snap::raw::decompress_len(block).map_err(malformed)?);
    if length > BATCH_BYTES_MAX - start {
        return Err(too_large());
    }
    plain.resize(start + length, 0);
    snap::raw::Decoder::new().decompress(block, &mut plain[start..]).map(drop).map_err(malformed)
}
