# C7: the admin address answers any `Host`

**Found by** the review of 96a3072.

## How it showed

Without TLS, a web site could point its own name at loopback, and read the routes through the operator's browser.

## Cause

The header was not looked at.

## Fix

Without TLS, a request must name `localhost`, an IP address or no host. Any other gets 403.

## Test

`access::without_tls_the_admin_address_answers_to_no_web_sites_name` in `crates/scree/tests/plain`.

## Cost

A proxy or a scraper that uses another name for loopback must now give the address.

**Attacked.** The script passes, and reading the code found nothing.
