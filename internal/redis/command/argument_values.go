package command

import "iter"

// IterateArgumentValues yields the arguments that the request may store unchanged. Outcome.Writes then aliases them.
func (r *Request) IterateArgumentValues() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for index := range r.operations {
			o := &r.operations[index]
			if o.spec.Flags&(FlagWrite|FlagScript|flagRewrite|flagDelete) != FlagWrite {
				continue
			}
			arguments := o.arguments[2:]
			if o.value != nil {
				arguments = [][]byte{o.value}
			}
			for argumentIndex := 0; argumentIndex < len(arguments); argumentIndex += o.spec.KeyStep {
				if !yield(arguments[argumentIndex]) {
					return
				}
			}
		}
	}
}
