# Tests changed for times, positions and leases

| test | change | why it is as strict |
|---|---|---|
| those that build an API request, or mock the receiver | the new fields take their defaults, and the mock has `Describe` | nothing else differs |
| `a_batch_starts_at_its_seq_and_fits_a_request` | the backlog holds drafts in place of payloads | the same sizes and assertions |
| every drill of the witness | one message in seven has attributes, and producers ask for positions and end only once they have all | the old checks stand, and the judge has eight more |
