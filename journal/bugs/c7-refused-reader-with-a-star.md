# C7: a refused reader reads on without its name

**Found by** the review of 96a3072.

## How it showed

A refused reader whose right was `scree:confirm:sca*` could still read, by giving no name.

## Cause

A call without a name was tied to a reader only by a right that spelt the name out.

## Fix

Any right that covers the name counts, unless the certificate is an operator's, which may reset the reader anyway.

## Test

`access::a_refused_reader_cannot_hide_behind_a_star` in `crates/scree/tests/plain`.

## Cost

A certificate that covers several readers cannot read without a name while one of them is refused.

**Attacked.** Only by reading the code, which found nothing.
