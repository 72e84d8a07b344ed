# Refusing a template's undeclared names on loading

> Area: discovery. Status: rejected. Result: MiniJinja's analysis refuses sound templates and misses mistyped attributes, so 0.4/fix18-6 stays open.

The hope was that one check on loading would close the gaps in strict mode, and replace the wrapped filters of `render/undefined.rs`. These templates went through MiniJinja 3's `undeclared_variables`:

| Template | Should be | Would be |
|---|---|---|
| The five of `undefined_name_passes.py`, such as `{% if typo is true %}` | Refused | Refused |
| `{{ {'p': it.prot} \| tojson }}` in a loop over instances | Refused | Accepted |
| `{{ service('a') \| selectattr('stie') }}` | Refused | Accepted |
| `{% if … %}{% set w = 1 %}{% else %}{% set w = 2 %}{% endif %}{{ w }}` | Accepted | Refused |
| `{{ typo \| default(4) }}` | Accepted, as in 0.5.0 | Refused |

So the wrapped filters would have to stay, and a common idiom would break, since the analysis takes each branch for a scope. Refusing only names that are assigned nowhere would work, but needs the syntax tree, which MiniJinja offers only as an unstable interface. That was not tried.
