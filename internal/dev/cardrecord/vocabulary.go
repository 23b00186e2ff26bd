package cardrecord

import "strings"

type country struct {
	code, currency string
	cities         []string
}

func splitList(text string) []string { return strings.Split(text, ",") }

// Each list starts with its most frequent element.
var (
	countries = []country{
		{"US", "USD", splitList("New York,Los Angeles,Chicago,Houston,Phoenix,Philadelphia,San Diego,Dallas,Seattle,Denver")},
		{"GB", "GBP", splitList("London,Birmingham,Manchester,Leeds,Glasgow,Bristol")},
		{"BR", "BRL", splitList("São Paulo,Rio de Janeiro,Brasília,Salvador,Fortaleza")},
		{"IN", "INR", splitList("Mumbai,Delhi,Bengaluru,Hyderabad,Chennai,Kolkata")},
		{"DE", "EUR", splitList("Berlin,Hamburg,München,Köln,Frankfurt am Main")},
		{"JP", "JPY", splitList("東京,横浜,大阪,名古屋,札幌")},
		{"FR", "EUR", splitList("Paris,Marseille,Lyon,Toulouse,Nice")},
		{"CA", "CAD", splitList("Toronto,Montréal,Vancouver,Calgary")},
		{"AU", "AUD", splitList("Sydney,Melbourne,Brisbane,Perth")},
		{"MX", "MXN", splitList("Ciudad de México,Guadalajara,Monterrey")},
		{"ES", "EUR", splitList("Madrid,Barcelona,Valencia,Sevilla")},
		{"KR", "KRW", splitList("서울,부산,인천")},
		{"ZA", "ZAR", splitList("Johannesburg,Cape Town,Durban")},
		{"NG", "NGN", splitList("Lagos,Abuja,Kano")},
		{"PL", "PLN", splitList("Warszawa,Kraków,Łódź")},
		{"TR", "TRY", splitList("İstanbul,Ankara,İzmir")},
		{"SE", "SEK", splitList("Stockholm,Göteborg,Malmö")},
		{"SG", "SGD", splitList("Singapore")},
	}
	products    = splitList("debit_classic,credit_classic,credit_gold,debit_business,credit_platinum,prepaid,virtual,corporate,fleet")
	statuses    = splitList("active,suspended,frozen,revoked,pending_activation,expired")
	periods     = splitList("transaction,daily,weekly,monthly,atm_daily")
	sources     = splitList("cardholder_app,issuer_api,fraud_engine,call_center,web_banking,branch,batch_update")
	entryModes  = splitList("contactless,ecommerce,chip,credential_on_file,wallet,magnetic_stripe,manual")
	deviceTypes = splitList("phone,watch,tablet,browser,laptop,vehicle")
	reasons     = splitList("cardholder_request,suspected_fraud,card_found,lost,stolen,insufficient_funds,velocity_exceeded,travel_notice," +
		"pin_attempts_exceeded,chargeback_review,account_overdue,merchant_breach,reissued,identity_review")
	givenNames = splitList("Maria,James,Mohammed,Wei,Anna,José,David,Priya,Sarah,Michael,Yuki,Fatima,Lucas,Emma,Rahul,Sofia,Daniel,Olga," +
		"Chinedu,Laura,Ahmet,Camille,Thomas,Ji-woo")
	familyNames = splitList("Smith,Silva,García,Wang,Kumar,Müller,Johnson,Kim,Sato,Martin,Santos,Singh,Brown,Nguyen,Hernández,Williams," +
		"Okafor,Kowalski,Yılmaz,Andersson,Rossi,Dubois,Patel,Jones")
	streets   = splitList("Main Street,High Street,Park Avenue,Station Road,Hauptstraße,Rua São José,Rue de la Gare,Calle Mayor,Church Lane,Oak Drive")
	merchants = splitList("Online Marketplace,City Supermarket,Mobile Wallet,Corner Coffee,Metro Transit,Fuel Station,Video Streaming,Ride Share," +
		"Central Pharmacy,Food Delivery,App Store,Burger House,Music Service,Home Hardware,Budget Airlines,Grand Hotel,Fashion Outlet," +
		"Parking Services,Fitness Club,Telecom Billing")
	syllables = splitList("al,an,ar,ba,bel,ber,bo,bra,ca,chi,co,da,del,di,do,el,en,er,fa,fer,ford,ga,gon,gu,ha,ham,hi,in,is,ja,jo,ka,ki,ko," +
		"la,ley,li,lo,lu,ma,man,mi,mo,mu,na,ne,ni,no,ok,or,pa,pe,qui,ra,ri,ro,sa,sen,shi,ski,son,sta,ta,ter,to,ton,ul,va,vi,wa,wood,ya,yu,za")
)
