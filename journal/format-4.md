# Format 4

Several open bugs can be fixed only by changing what apply decides, or what members log about each other. A node of
format 3 (`d0e4c37`) must be able to share a cluster with those fixes, and its logs must replay as they did.

Format 4 uses the means of [format 3](format-3.md) unchanged:

- The leader moves the cluster once every member and replica reports that it knows format 4.
- From then on a proposal names `Rules::Format4`, in field 20. A new value in field 18 would have been shorter to
  write, but format 3 ignores that field's value, and would apply the entry under its own rules. It stops at a field
  that it does not know.
- Proposals that are joined in one batch follow the newest of their rules, in whichever order they come.

A proposal is as long as before, since field 20 replaces field 18.
