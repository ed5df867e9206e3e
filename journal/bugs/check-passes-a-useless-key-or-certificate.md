# `scree check` passed a key and a certificate that could not work

**Found** by an independent test that followed the manual into production.

**How it showed.** The service could not read a key that root had made. A member on a new address had the group's old certificate, and all clients stopped once it led. The check passed both.

**Cause.** Root checked as the owner of the key, which was root. Nothing compared the certificate with the endpoint's addresses.

**Fix.** `scree keygen` by root gives the key to its folder's owner. If the key is root's, the check acts as the folder's owner, or under `/etc/scree` as the units' user.
It fails if the certificate lists only addresses, and none is the endpoint's.

**Tests.** `a_key_that_root_makes_goes_to_the_folders_owner_and_one_that_root_keeps_is_found`, `a_certificate_that_is_only_for_other_addresses_is_found`.

**Cost.** An endpoint that clients know only by another address, as behind NAT, needs its own in the certificate too. While it runs that is only a warning, so that reloads and upgrades go on. A certificate with a host name is not judged.
