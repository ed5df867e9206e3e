//! An ECDSA signature (r, s) is also valid as (r, n - s), which takes no key to write. So one certificate can have two
//! fingerprints. The verifier takes only strict DER, and only one form of any other signature.

use x509_parser::asn1_rs::{Any, FromDer, Tag, ToDer};
use x509_parser::num_bigint::BigInt;

/// Of P-256 and P-384. A certificate does not tell which curve its issuer has.
const ORDERS: [&str; 2] = [
    "ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551",
    "ffffffffffffffffffffffffffffffffffffffffffffffffc7634d81f4372ddf581a0db248b0a77aecec196accc52973",
];

/// Among them is each form in which this certificate would be verified.
pub(super) fn of(certificate: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    ORDERS.iter().filter_map(|order| mirror(certificate, order)).chain([certificate.to_vec()])
}

fn mirror(certificate: &[u8], order: &str) -> Option<Vec<u8>> {
    let [signed, algorithm, signature] = fields(certificate)?;
    let [r, s] = fields(signature.strip_prefix(&[0])?)?;
    let s = BigInt::parse_bytes(order.as_bytes(), 16)? - BigInt::from_signed_bytes_be(s);
    let pair = sequence([(Tag::Integer, r), (Tag::Integer, &s.to_signed_bytes_be())])?;
    sequence([(Tag::Sequence, signed), (Tag::Sequence, algorithm), (Tag::BitString, &[vec![0], pair].concat())])
}

fn fields<const N: usize>(sequence: &[u8]) -> Option<[&[u8]; N]> {
    let first = Any::from_der(Any::from_der(sequence).ok()?.1.data).ok();
    let all = std::iter::successors(first, |(rest, _)| Any::from_der(rest).ok());
    Vec::from_iter(all.map(|(_, field)| field.data)).try_into().ok()
}

fn sequence<const N: usize>(fields: [(Tag, &[u8]); N]) -> Option<Vec<u8>> {
    let encode = |(tag, data): (Tag, &[u8])| Any::from_tag_and_data(tag, data).to_der_vec().ok();
    encode((Tag::Sequence, &fields.into_iter().map(encode).collect::<Option<Vec<_>>>()?.concat()))
}
