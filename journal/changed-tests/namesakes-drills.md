# Drills that waited for their own warning to end

`namesakes` and `namesakes-in-python` have pairs of producers clash under one name, without a pause. The status rightly warns of `conflict` all the while.
The drills had come to wait for `scree status` before each disk goes, and that warning was not among those that they bear. So both ran out of their 90 s before
the first disk was replaced. CI plays neither.

These two now bear `conflict`, and the other drills still do not. It says nothing about a copy. The load, the faults, the patience and the judge are unchanged.

A second reader found them as strict as at cdcd9d7f, where the wait ignored `conflict` too.
