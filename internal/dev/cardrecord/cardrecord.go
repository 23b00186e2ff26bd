// Package cardrecord generates synthetic JSON card records of about 2 KB, on which compression is measured.
//
// Records share field names and small vocabularies, as real ones do. Identifiers, times, amounts and most names are
// independent draws, optional fields come and go, and the lengths of lists vary.
package cardrecord

// Kind selects the schema of a record.
type Kind uint8

// The records of one card.
const (
	Freeze Kind = iota // The cardholder, the controls and the changes of status.
	Limit              // Spending limits and recent authorizations.
	Token              // Wallet and merchant tokens.
)

const (
	// The last list of a record grows until the record has a size drawn from this interval. The mean size is then 2 KiB.
	minListEnd, maxListEnd = 1600, 2200
	// ciphertextLength is 40% of the mean size, in base64 characters.
	ciphertextLength = 820
)

// AppendRecord appends the record of seed. With hasCiphertext, 40% of it is random bytes in base64.
func AppendRecord(buffer []byte, kind Kind, seed uint64, hasCiphertext bool) []byte {
	return CompleteRecord(append(buffer, '{'), len(buffer), kind, seed, hasCiphertext)
}

// CompleteRecord is AppendRecord for an object that the caller has opened at buffer[start], and given fields of its own.
func CompleteRecord(buffer []byte, start int, kind Kind, seed uint64, hasCiphertext bool) []byte {
	e := encoder{buffer: buffer}
	e.random.Seed(seed, uint64(kind))
	home := &countries[e.drawSkewed(len(countries))]
	e.addNumber("schema_version", 6-e.drawSkewed(3))
	e.addUUID("card_id")
	e.addUUID("account_id")
	e.addNumber("issuer_id", 10007+e.drawSkewed(4000)*17)
	e.addDigits("bin", 8)
	e.addDigits("last4", 4)
	e.addChoice("product", products)
	e.addString("home_country", home.code)
	e.addTime("updated_at")
	if hasCiphertext {
		e.addNumber("key_version", 1+e.drawSkewed(40))
		e.addRandomText("ciphertext", base64Alphabet, ciphertextLength)
	}
	end := start + minListEnd + e.drawUniform(maxListEnd-minListEnd)
	switch kind {
	case Freeze:
		e.addFreezeFields(home)
		e.openValue("status_history", '[')
	case Limit:
		e.addLimits(home)
		e.openValue("recent_authorizations", '[')
	case Token:
		e.openValue("tokens", '[')
	}
	for len(e.buffer) < end {
		e.openValue("", '{')
		switch kind {
		case Freeze:
			e.addStatusChange()
		case Limit:
			e.addAuthorization(home)
		case Token:
			e.addToken()
		}
		e.closeValue('}')
	}
	return append(e.buffer, "]}"...)
}

func (e *encoder) addFreezeFields(home *country) {
	e.addFlag("is_frozen", 2)
	e.openValue("cardholder", '{')
	e.addName("given_name", givenNames)
	e.addName("family_name", familyNames)
	e.addName("street", streets)
	e.addNumber("house_number", 1+e.drawSkewed(900))
	e.addName("city", home.cities)
	e.addDigits("postal_code", 5)
	if e.drawPercent(80) {
		e.addDigits("phone", 11)
	}
	e.closeValue('}')
	e.openValue("controls", '{')
	e.addFlag("allow_contactless", 90)
	e.addFlag("allow_ecommerce", 85)
	e.addFlag("allow_atm", 65)
	e.addFlag("allow_abroad", 50)
	e.openValue("blocked_mccs", '[')
	for range e.drawSkewed(8) {
		e.addNumber("", e.drawMerchantCategory())
	}
	e.closeValue(']')
	e.closeValue('}')
}

func (e *encoder) addStatusChange() {
	e.addUUID("event_id")
	e.addTime("occurred_at")
	e.addChoice("status", statuses)
	e.addChoice("reason", reasons)
	e.addChoice("source", sources)
	if e.drawPercent(60) {
		e.addRandomText("session_id", hexAlphabet, 24)
	}
	if e.drawPercent(30) {
		e.addDigits("case_number", 10)
		e.addName("agent", familyNames)
	}
	if e.drawPercent(50) {
		e.addNumber("risk_score", e.drawSkewed(1000))
	}
}

func (e *encoder) addLimits(home *country) {
	e.openValue("limits", '[')
	for _, period := range periods {
		if e.drawPercent(65) {
			limit := (1 + e.drawSkewed(400)) * 5000
			e.openValue("", '{')
			e.addString("period", period)
			e.addString("currency", home.currency)
			e.addNumber("limit_minor", limit)
			e.addNumber("spent_minor", e.drawSkewed(limit))
			e.addTime("resets_at")
			e.closeValue('}')
		}
	}
	e.closeValue(']')
}

func (e *encoder) drawMerchantCategory() int { return 4111 + 13*e.drawSkewed(300) }

func (e *encoder) addAuthorization(location *country) {
	if e.drawPercent(15) {
		location = &countries[e.drawSkewed(len(countries))]
	}
	e.addUUID("transaction_id")
	e.addDigits("retrieval_reference", 12)
	e.addTime("authorized_at")
	e.addNumber("amount_minor", 50+e.drawSkewed(60000))
	e.addString("currency", location.currency)
	e.addName("merchant_name", merchants)
	e.addDigits("merchant_id", 15)
	e.addName("merchant_city", location.cities)
	e.addNumber("mcc", e.drawMerchantCategory())
	e.addChoice("entry_mode", entryModes)
	if e.drawPercent(60) {
		e.addDigits("terminal_id", 8)
	}
	if e.drawPercent(90) {
		e.addDigits("approval_code", 6)
	} else {
		e.addChoice("decline_reason", reasons)
	}
}

func (e *encoder) addToken() {
	e.addUUID("token_id")
	e.addName("requestor", merchants)
	e.addNumber("requestor_id", 400_000_000+7919*e.drawSkewed(3000))
	e.addDigits("token_last4", 4)
	e.addChoice("status", statuses)
	e.addNumber("assurance_level", e.drawUniform(100))
	if e.drawPercent(60) {
		e.addChoice("device_type", deviceTypes)
		e.addRandomText("device_fingerprint", hexAlphabet, 32)
	}
	e.addTime("created_at")
	if e.drawPercent(80) {
		e.addTime("last_used_at")
	}
}
