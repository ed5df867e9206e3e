# An inventory with semicolons is no longer a mistake

`a_mistake_in_an_inventory_is_named_and_nothing_is_written` expected semicolons to be refused. They are now read, so that row
has `|` as its unknown delimiter and expects the same complaint. `semicolons_and_tabs_are_read_like_commas` covers the rest.

**Second reading.** It is as strict: the same complaint is demanded, and the new test compares the whole plan with that for commas.
